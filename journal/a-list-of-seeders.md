# A list of seeders

Every join and every NAT home was at an origin, so an origin's load grew with the swarm. [The specification](../docs/protocol/seeders.md) has the rules that move them to seeders.
