"""What a false seeder, a router and a device in the home can do to a player. Each yields how often it has struck."""

import os
import select
import socket
import struct
import time
from contextlib import suppress
from itertools import cycle
from random import Random

from nacl.signing import SigningKey

from wire import PING, SWITCHING, call, frame, mutate, read_head
from world import GATEWAY, OUTSIDE

FALSE_SEEDER, ACCOMPLICE, DEVICE = (GATEWAY, 7402), (OUTSIDE, 7403), "10.0.1.77"


def calls_offered_by_a_false_seeder():
    """Passes UDP on to a real seeder, so that the player believes in us, and offers it calls through our relay."""
    outer, inner = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    player, offered_at, rng = None, 0, Random()
    with outer, inner:
        outer.bind(FALSE_SEEDER)
        inner.connect(ACCOMPLICE)
        while True:
            for line in select.select([outer, inner], [], [])[0]:
                datagram, sender = line.recvfrom(2048)
                if line is inner:
                    outer.sendto(datagram, player)
                    continue
                player = sender
                inner.send(datagram)
                # The player answers each offer with a request, which would draw the next at once.
                if datagram[:2] == b"\x0b\0" and time.monotonic() > offered_at + 0.1:
                    offered_at = time.monotonic()
                    caller, seen = bytes(SigningKey.generate().verify_key), b"\0\x0a\x09\0\x01\x01"
                    offer = (b"\x0b\x02" + datagram[2:10] + os.urandom(8) + b"\x02" + caller + seen).ljust(96, b"\0")
                    outer.sendto(offer, player)
                    outer.sendto(mutate(rng, offer), player)
                    yield 1


def answers_of_a_hostile_relay(listener, player, owner):
    """Every other connection is whole enough for the player to call again at once."""
    rng, probe = Random(), b"\x0b\x04" + bytes(8) + player[:8]

    def new_senders():
        for _ in range(50):
            yield b"".join(frame(rng.randbytes(32) + call(rng)) for _ in range(200))
            time.sleep(0.03)

    def mutated():
        yield mutate(rng, frame(player + rng.choice([call(rng), b"\x20" + rng.randbytes(1300)])) * 20)

    def unread_answers():
        return [(frame(player + probe) + PING) * 10] * 5_000

    answer = SWITCHING + frame(owner + bytes(16))
    spoiled = cycle([lambda: SWITCHING + frame(bytes(48)), lambda: SWITCHING[:-2] + b"a" * (4 << 20), lambda: mutate(rng, answer)])
    for messages in cycle([new_senders, mutated, new_senders, unread_answers]):
        for is_whole in True, False:
            with listener.accept()[0] as stream, suppress(OSError, EOFError):
                stream.settimeout(3)
                read_head(stream)
                yield 1
                if not is_whole:
                    stream.sendall(next(spoiled)())
                    continue
                stream.sendall(answer + frame(player + probe))
                for bytes_ in messages():
                    stream.sendall(bytes_)


def leases_of_a_second_with_options():
    """It misses the first request, so that the player searches by UPnP too."""
    with socket.socket(type=socket.SOCK_DGRAM) as router:
        router.bind((GATEWAY, 5351))
        router.recv(2048)
        while True:
            request, asker = router.recvfrom(2048)
            if request[0] == 2:
                mapped = request[24:42] + request[40:42] + bytes(10) + b"\xff\xff" + socket.inet_aton(OUTSIDE) + b"\x02\0\0\0"
                router.sendto(struct.pack(">BBxBII12x", 2, 0x80 | request[1], 0, 1, 1) + mapped * (request[1] == 1), asker)
                yield 1


def costly_descriptions(searches, web):
    """One would take 8 GB of memory, and the other 35 GB of text."""
    namespaces = "<root " + " ".join(f'xmlns:n{it}="{"u" * 4000}"' for it in range(100)) + ">" + "<a/>" * 20_000 + "</root>"
    entities = f"<!DOCTYPE r [<!ENTITY e '{' ' * 200_000}'>]><root>" + "&e;" * 175_000 + "</root>"
    documents = cycle([namespaces, entities])
    while True:
        for line in select.select([searches, web], [], [])[0]:
            if line is searches:
                asker = searches.recvfrom(2048)[1]
                with socket.socket(type=socket.SOCK_DGRAM) as answers:
                    answers.bind((DEVICE, 0))
                    for name in "ab":
                        answers.sendto(f"HTTP/1.1 200 OK\r\nLOCATION: http://{DEVICE}:5000/{name}\r\n\r\n".encode(), asker)
                continue
            with web.accept()[0] as stream, suppress(OSError):
                stream.recv(4096)
                yield 1
                document = next(documents)
                stream.sendall(f"HTTP/1.1 200 OK\r\nContent-Length: {len(document)}\r\n\r\n{document}".encode())


def device_sockets():
    searches = socket.socket(type=socket.SOCK_DGRAM)
    searches.bind(("239.255.255.250", 1900))
    searches.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.255.255.250") + socket.inet_aton(DEVICE))
    return searches, socket.create_server((DEVICE, 5000))
