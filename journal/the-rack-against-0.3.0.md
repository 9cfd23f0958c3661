# The rack against 0.3.0

## The question

Does `rack` score twice what release 0.3.0 does, and 36,000 events a second for each server core, with every gate? One machine has neither its 72 server cores nor its disks.
Machines differ, so each of three racks runs both builds in turn, under the same clients. That uses no more than six runs on one.
