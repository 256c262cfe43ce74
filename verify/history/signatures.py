"""Verifies the receipts and heads of a history with none of Bulkhead's code, and no package.

It has BLAKE3 and Ed25519 from their specifications, and the postcard encoding of the two messages. It takes about
4 ms for a signature. It handles nothing secret, so it need not run in constant time.
"""
import hashlib
import struct
from dataclasses import dataclass
from functools import cache

WORD = 0xFFFFFFFF
IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
COLUMNS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15))
DIAGONALS = ((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
CHUNK_START, CHUNK_END, PARENT, ROOT, KEYED = 1, 2, 4, 8, 16
BLOCK_BYTES, CHUNK_BYTES = 64, 1024

FIELD = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD) % FIELD
BASE = bytes.fromhex("58" + "66" * 31)

NAMESPACE = b"bulkhead"
BRANCH_KEY = b"bulkhead: a Merkle tree's branch"


def rotate(word, bits):
    return (word >> bits | word << (32 - bits)) & WORD


def compress(chain, block, counter, flags):
    words = struct.unpack("<16I", block.ljust(BLOCK_BYTES, b"\0"))
    state = [*chain, *IV[:4], counter & WORD, counter >> 32, len(block), flags]
    for _ in range(7):
        for step, (a, b, c, d) in enumerate(COLUMNS + DIAGONALS):
            for word, first, second in (words[2 * step], 16, 12), (words[2 * step + 1], 8, 7):
                state[a] = (state[a] + state[b] + word) & WORD
                state[d] = rotate(state[d] ^ state[a], first)
                state[c] = (state[c] + state[d]) & WORD
                state[b] = rotate(state[b] ^ state[c], second)
        words = [words[index] for index in PERMUTATION]
    return [low ^ high for low, high in zip(state, state[8:])]


@cache
def blake3(data, key=None):
    start = struct.unpack("<8I", key) if key else IV
    mode = KEYED if key else 0

    def subtree(part, first_chunk, last_flags):
        if len(part) > CHUNK_BYTES:
            chunks = 1 << (((len(part) - 1) // CHUNK_BYTES).bit_length() - 1)
            left = subtree(part[: chunks * CHUNK_BYTES], first_chunk, 0)
            right = subtree(part[chunks * CHUNK_BYTES :], first_chunk + chunks, 0)
            return compress(start, struct.pack("<16I", *left, *right), 0, mode | PARENT | last_flags)
        chain = start
        for at in range(0, max(len(part), 1), BLOCK_BYTES):
            flags = mode if at else mode | CHUNK_START
            if at + BLOCK_BYTES >= len(part):
                flags |= CHUNK_END | last_flags
            chain = compress(chain, part[at : at + BLOCK_BYTES], first_chunk, flags)
        return chain

    return struct.pack("<8I", *subtree(data, 0, ROOT))


def add(one, other):
    """Of two points in extended coordinates, as in RFC 8032."""
    a = (one[1] - one[0]) * (other[1] - other[0]) % FIELD
    b = (one[1] + one[0]) * (other[1] + other[0]) % FIELD
    c = 2 * one[3] * other[3] * CURVE_D % FIELD
    d = 2 * one[2] * other[2] % FIELD
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % FIELD, g * h % FIELD, f * g % FIELD, e * h % FIELD


@cache
def doublings(encoded):
    """A point times each power of two, or None if the bytes are no point."""
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, FIELD) % FIELD
    x = pow(square, (FIELD + 3) // 8, FIELD)
    if x * x % FIELD != square:
        x = x * pow(2, (FIELD - 1) // 4, FIELD) % FIELD
    if x * x % FIELD != square:
        return None
    if x % 2 != sign:
        x = FIELD - x
    points = [(x, y, 1, x * y % FIELD)]
    while len(points) < ORDER.bit_length():
        points.append(add(points[-1], points[-1]))
    return points


@cache
def ed25519_holds(key, message, signature):
    """By the strict equation of RFC 8032, which every honest signer meets."""
    commitment = signature[:32]
    answer = int.from_bytes(signature[32:], "little")
    if answer >= ORDER or not doublings(key):
        return False
    challenge = int.from_bytes(hashlib.sha512(commitment + key + message).digest(), "little")
    total = 0, 1, 1, 0
    for scalar, point in (answer, BASE), (-challenge % ORDER, key):
        for bit, doubled in enumerate(doublings(point)):
            if scalar >> bit & 1:
                total = add(total, doubled)
    x, y = (coordinate * pow(total[2], -1, FIELD) % FIELD for coordinate in total[:2])
    return (y | x % 2 << 255).to_bytes(32, "little") == commitment


def varint(number):
    if number < 0x80:
        return bytes([number])
    return bytes([number & 0x7F | 0x80]) + varint(number >> 7)


def with_length(data):
    return varint(len(data)) + data


def digest(domain, encoded):
    return blake3(with_length(domain.encode()) + encoded)


class Reader:
    """Takes postcard apart. A number under 128 is one byte, whatever its type."""

    def __init__(self, text):
        self.data = bytes.fromhex(text)
        self.at = 0

    def number(self):
        byte = self.data[self.at]
        self.at += 1
        return byte if byte < 0x80 else byte & 0x7F | self.number() << 7

    def block(self):
        length = self.number()
        self.at += length
        return self.data[self.at - length : self.at]

    def many(self, read):
        return [read() for _ in range(self.number())]

    def incarnation(self):
        """One of a receipt's `seen`, as [operator, incarnation]."""
        if self.number():  # The scope is a shard, with its deployment and index.
            self.number()
            self.number()
        incarnation = self.number()
        self.at += 16
        self.number()  # A worker names no folder here.
        operator = self.number()
        self.block()
        return [operator, incarnation]


def merkle_root(shown, leaves, siblings):
    """Of the tree that has the leaves `shown`, by index. None if the proof has another shape."""
    if not shown or max(shown) >= leaves:
        return None
    siblings = list(siblings)
    width = leaves
    while width > 1:
        parents = {}
        for left in sorted({index & ~1 for index in shown}):
            if left + 1 == width:
                parents[left // 2] = shown[left]
                continue
            if not siblings and not {left, left + 1} <= shown.keys():
                return None
            pair = [shown.get(index) or siblings.pop(0) for index in (left, left + 1)]
            parents[left // 2] = blake3(b"".join(pair), BRANCH_KEY)
        shown = parents
        width = (width + 1) // 2
    return None if siblings else digest("merkle root", varint(leaves) + with_length(shown[0]))


@dataclass
class Receipt:
    holds: bool
    operator: int
    # The round, the stage and the shard.
    place: tuple
    sheets: list
    life: int | None
    seen: list


@dataclass
class Head:
    # The operators whose signatures hold.
    signers: set
    round: int
    stage: int
    link: str
    previous: str
    auctions: int


def encode_predecessor(predecessor):
    """What a refounded cluster goes on from. Any other cluster has None."""
    if predecessor is None:
        return varint(0)
    start = predecessor["start"]
    digests = predecessor["genesis"], predecessor["origin"], start["digest"], predecessor["carried"]
    genesis, origin, image, carried = (with_length(bytes.fromhex(it)) for it in digests)
    ancestors = varint(len(predecessor["ancestors"]))
    for ancestor in predecessor["ancestors"]:
        rounds = ancestor["void_from"]
        ancestors += with_length(bytes.fromhex(ancestor["genesis"])) + b"".join(map(varint, [len(rounds), *rounds]))
        ancestors += varint(len(ancestor["new_keys"]))
        for operator, key in ancestor["new_keys"]:
            ancestors += varint(operator) + with_length(bytes.fromhex(key))
    return varint(1) + genesis + origin + image + varint(start["bytes"]) + carried + ancestors


class Roster:
    """The operators of one cluster, from the genesis in a record's `record.json`."""

    def __init__(self, genesis):
        encoded = varint(genesis["format"])
        for name in "keys", "nonces", "seeds":
            encoded += varint(len(genesis[name])) + b"".join(with_length(bytes.fromhex(it)) for it in genesis[name])
            if name == "keys" and "roots" in genesis:
                encoded += varint(len(genesis["roots"]))
                for root in genesis["roots"]:
                    encoded += varint(1) + with_length(bytes.fromhex(root)) if root else varint(0)
        self.ancestors = (genesis.get("predecessor") or {}).get("ancestors", [])
        if "predecessor" in genesis:  # Format 11 has no such field.
            encoded += encode_predecessor(genesis["predecessor"])
        self.genesis = digest("genesis", encoded)
        self.keys = [bytes.fromhex(key) for key in genesis["keys"]]
        # By operator: the key that has taken the founder's place, and the first round for which the founder's is void.
        self.new_keys = {}

    def genesis_of(self, deployment, round_):
        """A round that a refounding has kept stays under the genesis in which it was agreed."""
        genesis = self.genesis
        for ancestor in reversed(self.ancestors):
            if deployment >= len(ancestor["void_from"]) or round_ >= ancestor["void_from"][deployment]:
                break
            genesis = bytes.fromhex(ancestor["genesis"])
        return genesis

    def has_signed(self, operator, domain, statement, signature):
        window = Reader(statement.hex())
        deployment, round_ = window.number(), window.number()
        genesis = self.genesis_of(deployment, round_)
        message = with_length(NAMESPACE) + digest(domain, with_length(genesis) + statement)
        if operator in self.new_keys:
            key, void_from = self.new_keys[operator]
            if ed25519_holds(key, message, signature):
                return True
            if round_ >= void_from:
                return False
        return operator < len(self.keys) and ed25519_holds(self.keys[operator], message, signature)

    def receipt(self, signed):
        reader = Reader(signed)
        _deployment, *place = (reader.number() for _ in range(4))
        root = reader.block()
        life, seen = None, []
        if reader.number() == 0:
            life = reader.number()
            seen = reader.many(reader.incarnation)
        promise = reader.data[: reader.at]
        operator = reader.number()
        signature = reader.block()
        shown = dict(reader.many(lambda: (reader.number(), reader.block())))
        is_covered = merkle_root(shown, reader.number(), reader.many(reader.block)) == root
        holds = is_covered and self.has_signed(operator, "promise", promise, signature)
        return Receipt(holds, operator, tuple(place), [sheet.hex() for sheet in shown.values()], life, seen)

    def head(self, signed):
        reader = Reader(signed)
        _deployment, round_, stage = (reader.number() for _ in range(3))
        previous = reader.block()
        has_branch, auctions = divmod(reader.number(), 1 << 32)
        for _ in range(1 + has_branch):
            reader.block()
        head = reader.data[: reader.at]
        signatures = reader.many(lambda: (reader.number(), reader.block()))
        signers = {operator for operator, signature in signatures if self.has_signed(operator, "head", head, signature)}
        return Head(signers, round_, stage, digest("head link", head).hex(), previous.hex(), auctions)
