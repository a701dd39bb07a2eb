"""A client, load and checker of recorded histories, written from the documents. It shares no code with the product."""
