package io.shredlog.scenarios.system;

import io.shredlog.envsim.SimMachine;
import io.shredlog.scenarios.Nemesis;
import java.util.List;

/** A site as the target of every fault. */
record WholeSite(Site site) implements Nemesis.Target {
  @Override
  public void boot(SimMachine machine) {
    site.boot(machine);
  }

  @Override
  public List<SimMachine> important() {
    return site.leaders();
  }

  @Override
  public boolean mayDamage(String path) {
    return !path.equals("disk-id");
  }
}
