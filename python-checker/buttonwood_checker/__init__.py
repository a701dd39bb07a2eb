"""Verifier for Buttonwood witnesses and exports, written from docs/protocol.md alone."""
