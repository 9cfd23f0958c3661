"""What `--secure` adds to the main scenario, but for its users: shares under a KMS that goes away, and a company's certificate that is renewed."""
import itertools
import os
import pathlib
import socket
import ssl
import subprocess
import time
from multiprocessing.synchronize import Event

import admin
from cluster import Api
from model import History, now
from scenario import Run

NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


def openssl(folder: pathlib.Path, words: str) -> None:
    subprocess.run(["openssl", *words.split()], cwd=folder, check=True, capture_output=True)


def issue(folder: pathlib.Path, serial: int, record: History) -> None:
    openssl(folder, f"x509 -req -in tls.csr -CA company.pem -CAkey company.key -set_serial {serial} -days 90 -copy_extensions copy -out next.crt")
    (folder / "next.crt").replace(folder / "tls.crt")
    record("renewed", serial)


def renew(api: Api, folder: str, stop: Event, files: pathlib.Path) -> None:
    """Replaces the certificate every 40 s, and notes which one each port shows."""
    record = History(folder)

    def replace() -> None:
        for serial in itertools.count(2):
            if stop.wait(40):
                return
            issue(files, serial, record)

    def look(address: str) -> None:
        host, port = address.split(":")
        while not stop.wait(0.5):
            began = now()
            try:
                with api.tls().wrap_socket(socket.create_connection((host, int(port)), 5), server_hostname=host) as link:
                    record("certificate", began, address, int(link.getpeercert()["serialNumber"], 16))
            except ssl.SSLCertVerificationError as error:
                record("final-error", address, str(error))
            except OSError:
                pass
    admin.run_all([replace, *(lambda address=address: look(address) for address in api.admin + api.bootstrap.split(","))])


class SecureRun(Run):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        c, self.files = self.cluster, pathlib.Path(self.options.work, "company")
        self.files.mkdir()
        (self.files / "key").write_text(os.urandom(32).hex())
        openssl(self.files, f"req -x509 {NEW_KEY} -keyout company.key -subj /CN=company -days 900 -out company.pem")
        openssl(self.files, f"req {NEW_KEY} -keyout tls.key -subj /CN=log -addext subjectAltName=IP:127.0.0.1 -out tls.csr")
        issue(self.files, 1, self.record)
        wrapper = pathlib.Path(__file__).resolve().with_name("wrap-mock")
        c.configure({**dict.fromkeys(c.keepers, f"share_wrap: [{{name: mock, command: ['{wrapper}', '{self.files}']}}]"),
                     **dict.fromkeys(c.nodes, f"client_tls: {{cert: '{self.files}/tls.crt', key: '{self.files}/tls.key'}}")})
        self.api.authority = f"{self.files}/company.pem"  # Clients trust nothing else.

    def secrets(self, names: list[str]) -> dict[str, bytes]:
        found = {str(path): path.read_bytes() for name in names
                 for path in pathlib.Path(self.cluster.folder, name, "never-back-up").rglob("*") if path.is_file()}
        assert found, "no keeper has a file"
        return found

    def without_kms(self, whom: str) -> None:
        """Work goes on. Keepers that restart meanwhile wait, and go on by themselves once it is back."""
        c, names = self.cluster, self.targets(whom)
        self.say(f"kms_{whom}", *names)
        self.record("fault", f"kms_{whom}", names)
        (self.files / "away").touch()
        rewrapped = not self.api.cli("keeper", "rewrap")[0]
        self.carries_on("kms stall")
        c.kill(*names)
        before = self.secrets(names)
        c.start(*names)
        self.outage(f"kms_{whom}", names, 20)
        if len(names) == 1:
            self.carries_on("kms stall")
        keepers = self.api.once("keeper/status", timeout=5)[1].get("keepers", ())
        self.record("kms-out", rewrapped, [k["name"] for k in keepers if k["name"] in names and k["up"] and k["holds_root"]],
                    sorted({path for path, _ in before.items() ^ self.secrets(names).items()}))
        (self.files / "away").unlink()
        self.settle()
        self.until("a rewrap", lambda: not self.api.cli("keeper", "rewrap")[0])
        time.sleep(1)

    def step(self, word: str, fault: str | None = None, label: str | None = None, **body) -> None:
        super().step(word, fault, label, **body)
        if whom := {"discard": "keeper", "cutover-sealed": "keepers"}.get(label):
            self.without_kms(whom)

    def begin(self, stop_writing: Event, stop_reading: Event) -> tuple[list, list]:
        writers, readers = super().begin(stop_writing, stop_reading)
        return writers, [*readers, self.spawn(renew, stop_writing, self.files)]
