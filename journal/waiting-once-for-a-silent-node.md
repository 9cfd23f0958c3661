# Waiting once for a silent node

**Problem.** With one log node down on real machines, each `sealed` cutover took 5.5 s: 17 consumers moved in 31 s, and the other 285 in 18 s once it was back.
A cutover must outlast the lease on the metadata of any node that has not said that it has the change, and it slept for a whole lease each time.

## Options

| option | verdict |
|---|---|
| Remember that the node was outlasted, and skip it while it stays silent | Unsound. Silence towards one node proves nothing: keepers, a relay or the controller may have renewed its lease since. `EnforcementTest` fails with it planted. |
| Ask every source of leases when it last answered the node | Reasoned only. It needs every controller replica, and any relay that the node's old image may name. One of those is often the dead node, or in its zone. |
| Fence the node in the metadata until it reaches the controller | Reasoned only. Sound and small, but a node that reaches only the keepers would stop serving, and today it goes on. |
| **Mark it, so that only keepers renew its lease, and ask them** | Chosen. |

## Why it is sound

The first change that finds the node silent commits an `Absence`, and outlasts that image. For a later change whose image still has the mark, the node's own image is one of three:

- From before the mark. Those leases were outlasted.
- With the mark. It then takes leases only from half of the keepers. Most of the keepers have saved the change, and then said that they have not answered the node for 5.5 s. Any half includes one of them.
- From after the mark's removal, which is later than the change.

A keeper that has restarted counts from its start, and one whose clock stood still counts too little, so both only make the change wait. A marked node whose own clock stood still is caught by `ClockPauseDetector`, as before.

Which marks were outlasted is kept in memory, for one leadership of the controller. So each node that takes such commands waits once, and again after the controller's leader changes.

## Two holes in the old wait

The model that built this found both by reading, and each has a test that fails without its fix.

- The keepers' word was for the image in memory. Keepers that lost power before saving it, and came back cut off from the controller, gave a lease on the image before. They now save it first. So with a node silent and half of the keepers' disks full, the command says that the change may not have reached it.
- A keeper on an empty folder counted towards the half that gives a lease. Ignoring an empty image was not enough, since the keeper soon takes a lagging peer's. It now gives no lease until it has heard from the controller.

At first that was remembered only in memory, which was [hush-1](bugs/cluster/hush-1-keeper-forgets-that-it-forgot.md).

## Result and cost

In the simulator, each change after the first takes under 0.3 s, where it took over 5.5 s. It has not been run on real machines. While a node is silent, each such change has the keepers write their image. Appends and fetches are unchanged.
