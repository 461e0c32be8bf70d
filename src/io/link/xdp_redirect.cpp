#include "link/xdp_redirect.hpp"

#include <bpf/bpf.h>
#include <linux/if_link.h>
#include <sys/socket.h>

#include <cstring>

#include "link/xdp_setup.hpp"

namespace tidecast::link {
namespace {

// Short enough to write as instructions, which spares the build a BPF compiler:
//
//   if (data + 18 > data_end) return XDP_PASS;
//   if (ether_type == 802.1Q && vlan == 0) ether_type = the next;  // A switch may tag a frame for its
//   priority. if (ether_type != ours) return XDP_PASS; return bpf_redirect_map(sockets, 0, XDP_PASS);
Fd load_program(int sockets) {
  // Opcode, destination, source, offset, constant. A jump's offset counts the instructions that it skips.
  const bpf_insn program[] = {
      {BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_0, 0, 0, XDP_PASS},
      {BPF_LDX | BPF_MEM | BPF_W, BPF_REG_2, BPF_REG_1, offsetof(xdp_md, data), 0},
      {BPF_LDX | BPF_MEM | BPF_W, BPF_REG_3, BPF_REG_1, offsetof(xdp_md, data_end), 0},
      {BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_4, BPF_REG_2, 0, 0},
      {BPF_ALU64 | BPF_ADD, BPF_REG_4, 0, 0, frame::kEthernetHeaderBytes + kVlanTagBytes},
      {BPF_JMP | BPF_JGT | BPF_X, BPF_REG_4, BPF_REG_3, 12, 0},
      {BPF_LDX | BPF_MEM | BPF_H, BPF_REG_4, BPF_REG_2, offsetof(frame::Header, ether_type), 0},
      {BPF_JMP | BPF_JNE | BPF_K, BPF_REG_4, 0, 4, kVlanTypeBigEndian},
      {BPF_LDX | BPF_MEM | BPF_H, BPF_REG_4, BPF_REG_2, frame::kEthernetHeaderBytes, 0},
      {BPF_ALU64 | BPF_AND | BPF_K, BPF_REG_4, 0, 0, __builtin_bswap16(0x0fff)},
      {BPF_JMP | BPF_JNE | BPF_K, BPF_REG_4, 0, 7, 0},
      {BPF_LDX | BPF_MEM | BPF_H, BPF_REG_4, BPF_REG_2, offsetof(frame::Header, ether_type) + kVlanTagBytes,
       0},
      {BPF_JMP | BPF_JNE | BPF_K, BPF_REG_4, 0, 5, frame::kEtherTypeBigEndian},
      {BPF_DW | BPF_IMM, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, sockets},
      {},  // The upper half of that 64-bit load.
      {BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_2, 0, 0, 0},
      {BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_3, 0, 0, XDP_PASS},
      {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_redirect_map},
      {BPF_JMP | BPF_EXIT, 0, 0, 0, 0},
  };
  return Fd(checked(bpf_prog_load(BPF_PROG_TYPE_XDP, "tidecast", "", program, std::size(program), nullptr),
                    "load an XDP program"));
}

Fd create_socket_map() {
  return Fd(checked(bpf_map_create(BPF_MAP_TYPE_XSKMAP, "tidecast", sizeof(int), sizeof(int), 1, nullptr),
                    "create an XDP socket map"));
}

}  // namespace

void try_xdp_rights() {
  load_program(create_socket_map().get());
  if (!Fd(::socket(AF_XDP, SOCK_RAW | SOCK_CLOEXEC, 0))) checked(-errno, "open an XDP socket");
}

XdpRedirect::XdpRedirect(const Interface& interface) : sockets_(create_socket_map()) {
  const Fd program = load_program(sockets_.get());
  bpf_link_create_opts options;
  std::memset(&options, 0, sizeof options);  // libbpf checks the padding too.
  options.sz = sizeof options;
  options.flags = XDP_FLAGS_SKB_MODE;
  const int attached = retry_while_busy(
      1s, [&] { return bpf_link_create(program.get(), interface.index, BPF_XDP, &options); });
  if (attached == -EBUSY || attached == -EEXIST)
    fail("{0} already has an XDP program (see `ip link show {0}`): stop its owner, or use a packet link",
         interface.name);
  attachment_ = Fd(checked(attached, "attach an XDP program to " + interface.name));
}

void XdpRedirect::deliver_to(int socket) {
  const int queue = 0;
  checked(bpf_map_update_elem(sockets_.get(), &queue, &socket, BPF_ANY), "register an XDP socket");
}

}  // namespace tidecast::link
