"""charters-3: `shredlog login` can't sign in to a Keycloak client that demands PKCE, as docs/access.md sets it up."""
import html
import json
import os
import re
import shutil
import signal
import subprocess
from contextlib import suppress

import requests

from cluster import SHREDLOG
from rig import CONTROL, PORT, cleanups, java, need, run, spawn, until

# KEYCLOAK names the folder into which org.keycloak:keycloak-quarkus-dist:26.5.6:tar.gz, from Maven Central, was unpacked.
ISSUER = f"http://127.0.0.1:{PORT + 900}/realms/shop"
GROUPS = {"name": "groups", "protocol": "openid-connect", "protocolMapper": "oidc-group-membership-mapper",
          "config": {"claim.name": "groups", "full.path": "false", "id.token.claim": "true", "access.token.claim": "true"}}
CLIENT = {"clientId": "shredlog", "publicClient": True, "standardFlowEnabled": True, "redirectUris": ["https://127.0.0.1/*"], "webOrigins": ["+"], "protocolMappers": [GROUPS],
          "attributes": {"oauth2.device.authorization.grant.enabled": "true", **({} if CONTROL else {"pkce.code.challenge.method": "S256"})}}
ADA = {"username": "ada", "email": "ada@shop.example", "emailVerified": True, "firstName": "Ada", "lastName": "L", "enabled": True,
       "groups": ["platform"], "realmRoles": ["default-roles-shop"], "credentials": [{"type": "password", "value": "made-up"}]}


def start_keycloak(c):
    def is_up():
        with suppress(OSError):
            return requests.get(f"{ISSUER}/.well-known/openid-configuration", timeout=5).ok
    shutil.copytree(need(os.environ.get("KEYCLOAK"), "KEYCLOAK names no folder"), folder := f"{c.work}/keycloak")
    os.makedirs(f"{folder}/data/import")
    c.file(f"{folder}/data/import/shop-realm.json",
           json.dumps({"realm": "shop", "enabled": True, "clients": [CLIENT], "groups": [{"name": "platform"}], "users": [ADA], "oauth2DevicePollingInterval": 1}))
    env = {**os.environ, "JAVA": java(), "JAVA_OPTS_APPEND": "-Xmx700m -XX:TieredStopAtLevel=1", "KC_BOOTSTRAP_ADMIN_USERNAME": "root", "KC_BOOTSTRAP_ADMIN_PASSWORD": "made-up"}
    server = spawn("bash", f"{folder}/bin/kc.sh", "start-dev", "--import-realm", "--http-host=127.0.0.1", f"--http-port={PORT + 900}", env=env, start_new_session=True)
    cleanups.callback(os.killpg, server.pid, signal.SIGKILL)
    need(until(is_up, 240), "Keycloak did not start")


def confirm(page):
    """What Ada does in her browser."""
    browser = requests.Session()
    answer = None
    for fields in (None, {"username": "ada", "password": "made-up"}, {"accept": "Yes"}):
        if fields:
            page = requests.compat.urljoin(answer.url, html.unescape(re.search(r'action="([^"]+)"', answer.text)[1]))
            fields.update(re.findall(r'name="(code)" value="([^"]+)"', answer.text))
        for _ in range(8):
            answer = browser.request("POST" if fields else "GET", page, data=fields, allow_redirects=False)
            for cookie in browser.cookies:  # Browsers take loopback for secure.
                cookie.secure = False
            if not answer.is_redirect:
                break
            page, fields = requests.compat.urljoin(answer.url, answer.headers["Location"]), None


def case(c):
    start_keycloak(c)
    c.must("auth", "add", "oidc", "--issuer", ISSUER, "--audience", "shredlog", "--admin-api", "--user-claim", "email", "--groups-claim", "groups")
    c.must("grant", "group:platform", "admin")
    command = spawn(SHREDLOG, "login", env={**os.environ, "HOME": c.work, "SHREDLOG_PROFILE": c.api.profile}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    said = ""
    for line in command.stdout:
        said += line
        if found := re.match(r"Open (\S+) and", line):
            confirm(found[1])
    return command.wait() == 0, said


run(case, "--secure")
