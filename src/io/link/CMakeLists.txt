tidecast_layer(link USES base frame LIBS xdp bpf)
