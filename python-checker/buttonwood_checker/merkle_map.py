"""The Merkle map: a path-compressed binary trie, possibly pruned, from u128 to u128."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import NamedTuple

from .borsh import Reader, check_hash, check_uint, encode_uint
from .errors import VerificationError
from .hashing import Tag, hash_value

EMPTY_MAP_ROOT = hash_value(Tag.EMPTY_MAP, b"")


class KeyKind(IntEnum):
    NULLIFIER_GAP = 1
    EXIT_CURSOR = 2
    BALANCE = 3
    ISSUED_AMOUNT = 4
    SUPPLY_CAP = 5
    OUTFLOW_LEVEL = 7
    OUTFLOW_TIME = 8


def build_key(kind: KeyKind, chain: int, suffix: int) -> int:
    return kind << 96 | check_uint(chain, 32, "chain") << 64 | check_uint(suffix, 64, "suffix")


class Entry(NamedTuple):
    key: int
    value: int


# An encoded node is a subtree's hash, a leaf's entry or a branch's split.
PrunedNode = bytes | Entry | int


def decode_pruned_node(reader: Reader) -> PrunedNode:
    match reader.read_variant("PrunedNode", 3):
        case 0:
            return reader.read_hash()
        case 1:
            return Entry(reader.read_uint(128), reader.read_uint(128))
        case _:
            return reader.read_uint(128)


@dataclass(slots=True)
class _Leaf:
    key: int
    value: int
    is_visited: bool = False


@dataclass(slots=True)
class _Branch:
    split: int
    left: "_Node"
    right: "_Node"
    is_visited: bool = False

    @property
    def mask(self) -> int:
        return self.split ^ (self.split - 1)

    def covers_key(self, key: int) -> bool:
        return (key ^ self.split) & ~self.mask == 0


_Node = bytes | _Leaf | _Branch


def _hash_node(node: _Node) -> bytes:
    if isinstance(node, bytes):
        return node
    if isinstance(node, _Leaf):
        return hash_value(Tag.MAP_LEAF, encode_uint(node.key, 128) + encode_uint(node.value, 128))
    children = _hash_node(node.left) + _hash_node(node.right)
    return hash_value(Tag.MAP_BRANCH, encode_uint(node.split, 128) + children)


def _parse_subtree(nodes: Iterator[PrunedNode], parent_bit: int) -> _Node:
    """Parse a preorder list. Branch bits strictly decrease, which bounds the recursion."""
    node = next(nodes, None)
    if node is None:
        raise VerificationError("pruned map ends before the trie is complete")
    if isinstance(node, Entry):
        return _Leaf(check_uint(node.key, 128, "key"), check_uint(node.value, 128, "value"))
    if not isinstance(node, int):
        return check_hash(node, "pruned subtree")
    if check_uint(node, 128, "split") == 0:
        raise VerificationError("pruned map has a branch with split 0")
    bit = (node & -node).bit_length() - 1
    if bit >= parent_bit:
        raise VerificationError(f"branch bit {bit} is not below its parent's bit {parent_bit}")
    return _Branch(node, _parse_subtree(nodes, bit), _parse_subtree(nodes, bit))


class MerkleMap:
    """A trie that counts the supplied leaves and branches that no operation has visited."""

    def __init__(self, nodes: Sequence[PrunedNode] = ()) -> None:
        iterator = iter(nodes)
        self._root = _parse_subtree(iterator, 128) if nodes else None
        if next(iterator, None) is not None:
            raise VerificationError("pruned map has nodes after the end of the trie")
        if self._root == EMPTY_MAP_ROOT:
            raise VerificationError("pruned map encodes the empty map as a Hash node")
        self.unvisited_count = sum(not isinstance(node, bytes) for node in nodes)

    def compute_root(self) -> bytes:
        return EMPTY_MAP_ROOT if self._root is None else _hash_node(self._root)

    def get_value(self, key: int) -> int | None:
        if self._root is None:
            return None
        _, node = self._find_path(self._root, key)
        return node.value if isinstance(node, _Leaf) and node.key == key else None

    def put_value(self, key: int, value: int) -> None:
        leaf = _Leaf(key, value, is_visited=True)
        if self._root is None:
            self._root = leaf
            return
        ancestors, node = self._find_path(self._root, key)
        if isinstance(node, _Leaf) and node.key == key:
            node.value = value
            return
        other_key = node.key if isinstance(node, _Leaf) else node.split
        bit = (key ^ other_key).bit_length() - 1
        split = (key >> bit | 1) << bit
        left, right = (leaf, node) if key < split else (node, leaf)
        self._replace_subtree(ancestors, key, _Branch(split, left, right, is_visited=True))

    def delete_key(self, key: int) -> None:
        if self._root is None:
            return
        ancestors, node = self._find_path(self._root, key)
        if not isinstance(node, _Leaf) or node.key != key:
            return
        if not ancestors:
            self._root = None
            return
        parent = ancestors.pop()
        self._replace_subtree(ancestors, key, parent.right if key < parent.split else parent.left)

    def find_successor(self, key: int) -> Entry | None:
        """Return the entry with the smallest key that is at least `key`."""
        return None if self._root is None else self._search_successor(self._root, key)

    def _search_successor(self, subtree: _Node, key: int) -> Entry | None:
        node = self._visit_node(subtree)
        if isinstance(node, _Leaf):
            return Entry(node.key, node.value) if node.key >= key else None
        if key > node.split | node.mask:
            return None
        if key < node.split and (entry := self._search_successor(node.left, key)) is not None:
            return entry
        return self._search_successor(node.right, key)

    def _visit_node(self, node: _Node) -> _Leaf | _Branch:
        if isinstance(node, bytes):
            raise VerificationError(f"map operation visits the pruned subtree {node.hex()}")
        if not node.is_visited:
            node.is_visited = True
            self.unvisited_count -= 1
        return node

    def _find_path(self, root: _Node, key: int) -> tuple[list[_Branch], _Leaf | _Branch]:
        """Return the branches that cover `key`, from `root` down, and the node below them."""
        ancestors = []
        node = self._visit_node(root)
        while isinstance(node, _Branch) and node.covers_key(key):
            ancestors.append(node)
            node = self._visit_node(node.left if key < node.split else node.right)
        return ancestors, node

    def _replace_subtree(self, ancestors: list[_Branch], key: int, subtree: _Node) -> None:
        if not ancestors:
            self._root = subtree
        elif key < ancestors[-1].split:
            ancestors[-1].left = subtree
        else:
            ancestors[-1].right = subtree
