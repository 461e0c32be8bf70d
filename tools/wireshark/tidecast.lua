-- Shows the clear header of Tidecast frames (src/io/frame/format.md). Bodies stay encrypted.
-- usage: tshark -X lua_script:tidecast.lua -r FILE, or copy it to ~/.local/lib/wireshark/plugins/

local ETHER_TYPE = 0x88b5
local VERSION = 7
local HEADER_BYTES = 50 -- After Ethernet's own 14.
local TAG_BYTES = 16
local EVERYONE = 0xffff
local KINDS = {
  [1] = "data",
  [2] = "heartbeat",
  [3] = "repair",
  [4] = "confirm",
  [5] = "nack",
  [6] = "probe",
  [7] = "welcome",
  [8] = "vote_request",
  [9] = "vote",
  [10] = "take_over",
  [11] = "flow_report",
  [12] = "beacon",
  [13] = "echo",
  [14] = "parity",
  [15] = "death",
  [16] = "ping",
  [17] = "pong",
  [18] = "inquiry",
  [19] = "testimony",
}

local tidecast = Proto("tidecast", "Tidecast")

local fields = {
  version = ProtoField.uint8("tidecast.version", "Version"),
  kind = ProtoField.uint8("tidecast.kind", "Kind", base.DEC, KINDS),
  sender = ProtoField.uint16("tidecast.sender", "Sender"),
  receiver = ProtoField.uint16("tidecast.receiver", "Receiver"),
  body_size = ProtoField.uint16("tidecast.body_size", "Body size"),
  key_id = ProtoField.uint16("tidecast.key_id", "Key id", base.HEX),
  incarnation = ProtoField.bytes("tidecast.incarnation", "Incarnation"),
  counter = ProtoField.uint64("tidecast.counter", "Counter"),
  cluster = ProtoField.uint64("tidecast.cluster", "Cluster", base.HEX),
  head_size = ProtoField.uint16("tidecast.head_size", "Head size"),
  body = ProtoField.bytes("tidecast.body", "Encrypted body"),
  tag = ProtoField.bytes("tidecast.tag", "Tag"),
}
tidecast.fields = fields

local truncated =
  ProtoExpert.new("tidecast.truncated", "Truncated frame", expert.group.MALFORMED, expert.severity.ERROR)
local other_version =
  ProtoExpert.new("tidecast.other_version", "Other frame version", expert.group.UNDECODED, expert.severity.WARN)
tidecast.experts = { truncated, other_version }

local function add_header(bytes, tree)
  tree:add(fields.kind, bytes(1, 1))
  tree:add_le(fields.sender, bytes(2, 2))
  tree:add_le(fields.receiver, bytes(4, 2))
  tree:add_le(fields.body_size, bytes(6, 2))
  tree:add_le(fields.key_id, bytes(8, 2))
  tree:add(fields.incarnation, bytes(10, 16))
  tree:add_le(fields.counter, bytes(26, 8))
  tree:add_le(fields.cluster, bytes(34, 8))
  tree:add_le(fields.head_size, bytes(42, 2))
end

local function summary(bytes)
  local kind, receiver = bytes(1, 1):uint(), bytes(4, 2):le_uint()
  return string.format("%s %d > %s #%s, %d bytes", KINDS[kind] or "kind " .. kind, bytes(2, 2):le_uint(),
    receiver == EVERYONE and "all" or receiver, tostring(bytes(26, 8):le_uint64()), bytes(6, 2):le_uint())
end

-- A capture may keep less of a frame (len) than the wire carried (reported_len), which is no fault.
function tidecast.dissector(bytes, packet, root)
  packet.cols.protocol = "Tidecast"
  local tree = root:add(tidecast, bytes())
  if bytes:len() == 0 then return end
  tree:add(fields.version, bytes(0, 1))
  if bytes(0, 1):uint() ~= VERSION then
    packet.cols.info = "version " .. bytes(0, 1):uint()
    tree:add_proto_expert_info(other_version)
    return
  end

  local body_size = 0
  if bytes:len() >= HEADER_BYTES then
    add_header(bytes, tree)
    packet.cols.info = summary(bytes)
    body_size = bytes(6, 2):le_uint()
  end
  local size = HEADER_BYTES + body_size + TAG_BYTES
  if bytes:reported_len() < size then
    tree:add_proto_expert_info(truncated)
  elseif bytes:len() >= size then
    if body_size > 0 then tree:add(fields.body, bytes(HEADER_BYTES, body_size)) end
    tree:add(fields.tag, bytes(HEADER_BYTES + body_size, TAG_BYTES))
  end
end

DissectorTable.get("ethertype"):add(ETHER_TYPE, tidecast)
