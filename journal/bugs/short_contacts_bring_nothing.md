# Short contacts brought nothing

Only whole chunks of up to 1 MiB counted, so a link that dropped every 100 kB never got further. Pieces now go to a file,
and a body goes on from its last byte. See [thin links](../thin-links.md).
