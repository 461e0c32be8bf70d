"""The checksums of the libraries' requests and replies, for tests that stand in for a node or change what it
says. src/base/resp_sums.hpp and binary_frames.hpp have the formats."""
import re
import struct
from functools import reduce

REQUEST_SUM = re.compile(rb"\*(\d+)\r\n\$17\r\n#([0-9a-f]{8})[0-9a-f]{8}\r\n")
REPLY_SUM = re.compile(rb"\$8\r\n([0-9a-f]{8})\r\n")
REPLY_SUM_BYTES = 14
BINARY = b"\xfb"  # It starts a write, or the reply to writes that were applied.
HEAD = struct.Struct("<4xI12xI4x")  # A write's, with the size of its clauses and its tag.
RUN = struct.Struct("<2xHIQ")  # Such a reply, with its count, its check and its first number.
_TABLE = [reduce(lambda crc, _: crc >> 1 ^ (0x82F63B78 if crc & 1 else 0), range(8), byte)
          for byte in range(256)]


def crc(data):
    return reduce(lambda bits, byte: bits >> 8 ^ _TABLE[(bits ^ byte) & 255], data, 0xFFFFFFFF) ^ 0xFFFFFFFF


def summed_request(request, tag):
    count, words = request.split(b"\r\n", 1)
    return b"*%d\r\n$17\r\n#%08x%08x\r\n%b" % (int(count[1:]) + 1, tag, crc(words) ^ tag, words)


def summed_reply(reply, tag):
    return b"%b$8\r\n%08x\r\n" % (reply, crc(reply) ^ tag)


def is_number(reply):
    return reply.startswith((b":", BINARY))


def untagged(data):
    """One request or reply, without its sum."""
    if found := REQUEST_SUM.match(data):
        return b"*%d\r\n%b" % (int(found[1]) - 1, data[found.end():])
    return data[:-REPLY_SUM_BYTES] if REPLY_SUM.match(data[-REPLY_SUM_BYTES:]) else data


def forged(reply, data):
    """In place of the reply to the request in `data`, or of the reply that `data` is."""
    if found := REQUEST_SUM.match(data):
        return summed_reply(reply, int(found[2], 16))
    if data.startswith(BINARY):
        return summed_reply(reply, RUN.unpack(data)[1] ^ crc(data[:4] + data[8:]))
    return summed_reply(reply, int(data[-10:-2], 16) ^ crc(untagged(data)))


def edited(data, pattern, replacement):
    """The whole replies in `data`, with that change and the sums that a node would have given them."""
    def edit(reply):
        changed, count = re.subn(pattern, replacement, reply[1])
        return forged(changed, reply[0]) if count else reply[0]

    return re.sub(rb"(?s)(.+?)" + REPLY_SUM.pattern, edit, data) if re.search(pattern, data) else data
