# Real sizes at peak

## Question for separate machines

On one machine all nodes share one disk, and the network is free. With separate disks and interfaces, what limits 2 x 5 machines at 2,500 and 3,200 writes a second
of real sizes, and how many bytes does the primary send and write per uploaded byte?
