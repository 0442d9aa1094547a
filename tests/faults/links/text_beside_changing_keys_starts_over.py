"""A ship's contacts carry 1.5 MB each. Between them both nodes restart, and other keys change. The ship must
have a text of 10 MB, which packs to about 4, within five contacts. CONTROL=1 leaves out the restarts.
"""
from long_value import ship_fetches, text

ship_fetches(text(10_000_000), most_contacts=5)
