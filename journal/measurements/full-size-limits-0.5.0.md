# The limits of 0.5.0 at full size

## The questions

One host cannot answer these, because its nodes share CPUs and a disk, and its data is a quarter of the size. The smallest cluster that runs the full job is [that of the earlier runs](full-size-0.5.0.md).

1. Does a reader that loses power at 75% of the capacity cause refusals, on disks of the documented size?
2. After a power loss of all servers, are hot transactions normal within 5 s of the cold ones?
3. When the data outgrows the readers' memory, does the cluster keep 90% of the offered commits, without a timeout?
