"""A black-box history checker: it knows Tidemark only through its commands and client protocol."""
