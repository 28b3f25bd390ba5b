"""The manifest, the layout, proofs and key chains, from docs/spec/formats.md alone."""

import functools
import struct

from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

import field
import tree


class Invalid(Exception):
    pass


def require(holds, why):
    if not holds:
        raise Invalid(why)


def derive(purpose, data):
    return blake3(data, derive_key_context="patchswarm 1 " + purpose).digest()


def signed_by(key, message, signature):
    """libsodium is strict in the three ways that the format asks for."""
    try:
        VerifyKey(key).verify(message, signature)
    except BadSignatureError:
        return False
    return True


class Reader:
    def __init__(self, data, magic):
        require(data.startswith(magic), "wrong first line")
        self.data, self.at = data, len(magic)

    def take(self, count):
        require(self.at + count <= len(self.data), "cut short")
        self.at += count
        return self.data[self.at - count : self.at]

    def var(self):
        value = 0
        for shift in range(0, 70, 7):
            byte = self.take(1)[0]
            value |= (byte & 127) << shift
            if byte < 128:
                return value
        raise Invalid("endless integer")

    def opening(self):
        return self.take(self.var()), [self.take(32) for _ in range(self.var())]

    def end(self):
        require(self.at == len(self.data), "bytes after the end")


class Manifest:
    def __init__(self, data):
        r = Reader(data, b"patchswarm manifest\n\x04")
        publisher, self.size, self.block_len, self.file_hash = r.take(32), r.var(), r.var(), r.take(32)
        self.origins = [(r.take(32), r.take(r.var()))[0] for _ in range(r.var())]
        self.mirrors = [r.take(r.var()) for _ in range(r.var())]
        self.admission, self.open = r.take(32), r.take(1) == b"\1"
        self.interval_us, self.skew_us = (r.var() * 10**6 + r.var() // 1000 for _ in range(2))
        self.origins += [r.take(32) for _ in range(r.var())]
        r.take(16)
        require(r.take(3) == b"\0\1\0", "it has additions, or is not of one file")
        signed = data[: r.at]
        require(signed_by(publisher, signed, r.take(64)), "the publisher did not sign it")
        self.patch = derive("patch id", signed)
        self.span = 32 * self.block_len
        self.values = [r.take(32) for _ in range(-(-self.size // self.span))]
        r.end()
        require(not self.values or tree.join(self.values) == self.file_hash, "values do not give the hash")

    def file_len(self, generation):
        return min(self.span, self.size - self.span * generation)

    def payload_len(self, generation):
        return 64 * -(-self.file_len(generation) // 2048)

    def source_blocks(self, patch, generation):
        data = patch[self.span * generation :][: self.span].ljust(32 * self.payload_len(generation), b"\0")
        return field.vector(data).reshape(-1, 32, 32).transpose(1, 0, 2).reshape(32, -1)

    def anchor_of(self, origin, index, key):
        for e in range(index, 0, -1):
            key = derive("chain step", self.patch + struct.pack("<BI", origin, e) + key)
        return key[:16]


@functools.cache
def convict(manifest, data):
    """The key that a proof's file convicts. Raises Invalid otherwise."""
    is_for_all = data.startswith(b"patchswarm proof 2\n")
    r = Reader(data, b"patchswarm proof 2\n" if is_for_all else b"patchswarm proof 1\n")
    signer, issuer, seeder, ticket = r.take(32), r.take(32), r.take(1), r.take(64)
    generation, coefficients, signature = r.var(), r.take(32), r.take(64)
    path, column = [r.take(32) for _ in range(r.var())], r.var()
    payload, file = r.opening(), r.opening()
    r.end()

    require(generation < len(manifest.values), "no such generation")
    file_len, length = manifest.file_len(generation), manifest.payload_len(generation)
    require(column < length // 32, "no such column")
    if 1024 * column < file_len:
        top = tree.climb(*file, column, file_len, generation * manifest.span // 1024, len(manifest.values) == 1)
        require(top == manifest.values[generation], "the file's chunk is not the patch's")
    else:
        require(file == (b"", []), "an opening of the padding")
    root = tree.climb(*payload, column // 32, length, 0, True)
    require(root, "the payload's opening has the wrong shape")
    require(len(path) <= 2, "the batch's path is too long")
    node = derive("block leaf", coefficients + root + struct.pack("<I", generation))
    for sibling in path:
        node = derive("block node", min(node, sibling) + max(node, sibling))
    block = b"patchswarm block\n" + manifest.patch + node
    require(signed_by(signer, block, signature), "the block is not the signer's")
    true = field.combine(field.vector(coefficients), field.vector(file[0].ljust(1024, b"\0")).reshape(32, 32))
    require(payload[0][32 * (column % 32) :][:32] != true.tobytes(), "the column is right")
    require(issuer == manifest.admission or manifest.open and issuer in (*manifest.origins, signer), "unknown issuer")
    require(seeder in ((b"\2",) if is_for_all else (b"\0", b"\1")), "neither seeder nor player")
    require(issuer == manifest.admission or not is_for_all, "only the studio admits to all releases")
    start = b"patchswarm studio ticket\n" + manifest.admission if is_for_all else b"patchswarm ticket\n" + manifest.patch
    require(signed_by(issuer, start + signer + seeder, ticket), "false ticket")
    require(signer not in manifest.origins, "origins are never culprits")
    return signer.hex()
