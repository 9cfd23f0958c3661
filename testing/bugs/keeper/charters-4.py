"""charters-4: wrap-vault lets its token expire, and the manual's way to mend that, with no restart, does nothing."""
import json
import os
import subprocess
import time

from rig import CONTROL, background, need, run, sh, spawn, until

TOOLS = os.path.abspath("testing/acceptance/.kms/bin")


def case(c):
    os.environ.update(PATH=f"{os.environ['PATH']}:{TOOLS}", VAULT_ADDR="http://127.0.0.1:14900", SNOWFLAKE_DISABLE_PLATFORM_DETECTION="true")
    root = {**os.environ, "VAULT_TOKEN": "made-up", "HOME": c.work}
    spawn(f"{TOOLS}/vault", "server", "-dev", "-dev-no-store-token", "-dev-root-token-id=made-up", "-dev-listen-address=127.0.0.1:14900",
          env=root, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    need(until(lambda: subprocess.run(["vault", "secrets", "list"], env=root, capture_output=True).returncode == 0, 60), "Vault did not start")
    sh("""vault secrets enable transit; vault write -f transit/keys/keepers
          echo 'path "transit/encrypt/keepers" {capabilities=["update"]} path "transit/decrypt/keepers" {capabilities=["update"]}' |
            vault policy write keepers -""", env=root)

    def settings(token):
        return "share_wrap: " + json.dumps([{"name": "vault", "command": ["env", f"VAULT_TOKEN={token}", "wrap-vault", "transit/keepers"]}])

    # Periodic: it lives for ever if it is renewed in each period. Vault's default life is 32 days.
    token, ends = sh("vault token create -policy=keepers -period=90s -field=token", env=root), time.time() + 90

    def renew():
        while True:
            time.sleep(20)
            sh(f"vault token renew {token}", env=root)
    if CONTROL:
        background(renew)
    c.configure(dict.fromkeys(c.keepers, settings(token)))
    need(until(lambda: c.api.cli("keeper", "rewrap")[0] == 0, 70), "no wrapping")
    while time.time() < ends + 2:  # It is in use all the while.
        c.api.cli("keeper", "rewrap")
        time.sleep(10)
    if c.cli("keeper", "rewrap")[0] == 0:
        return True, "the token has outlived its period"

    print("As the manual says, no keeper is restarted. Each NAME.yaml gets a new token.")
    fresh = sh("vault token create -policy=keepers -field=token", env=root)
    sh(f"sed -i 's/{token}/{fresh}/' {c.folder}/config/keeper-*.yaml")
    time.sleep(5)
    code, said = c.cli("keeper", "rewrap")
    return code == 0, f"with the new token, `keeper rewrap` says: {said}"


run(case)
