# A refused follower never backed off

It paid for a handshake every second, whatever its pace. An address that turns a paced follower away now rests for twice
as long each time. See [thin links](../thin-links.md).
