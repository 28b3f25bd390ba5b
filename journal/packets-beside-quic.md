# Packets beside QUIC

Being written.
