# The large runs of 0.5.0

All ran on one machine of 32 cores, beside other work, at a load average of 80 to 220. So they judge memory, answers and getting in step, and **their times mean little.**
Disks were images on a tmpfs. Each line is one run. "Beside" is a node's anonymous memory less its `--cache-mb`, at its highest sample, in MiB.
