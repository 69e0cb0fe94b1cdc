"""Checks and signs MP4 files with c2pa-python, as someone without Gust would.

`validate FILE` prints the manifest store as JSON. `sign INPUT OUTPUT ASSERTION` adds a manifest
with a self-issued certificate and the JSON ASSERTION under Gust's label.
"""

import datetime
import json
import sys

import c2pa
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding


def create_signer(organization):
    issuer_key, key = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()

    def create_name(name):
        return x509.Name.from_rfc4514_string(f"CN={name},O={organization}")

    usage = x509.KeyUsage(True, *[False] * 8)
    certificate = (
        x509.CertificateBuilder(create_name("issuer"), create_name("signer"), key.public_key(), 1)
        .not_valid_before(datetime.datetime(2020, 1, 1))
        .not_valid_after(datetime.datetime(2120, 1, 1))
        .add_extension(usage, critical=True)
        .add_extension(x509.ExtendedKeyUsage([x509.OID_EMAIL_PROTECTION]), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()),
            critical=False,
        )
        .sign(issuer_key, None)
    )
    return c2pa.Signer.from_callback(
        key.sign, c2pa.C2paSigningAlg.ED25519, certificate.public_bytes(Encoding.PEM).decode()
    )


if sys.argv[1] == "validate":
    print(c2pa.Reader(sys.argv[2]).json())
else:
    assertion = json.loads(sys.argv[4])
    action = {
        "action": "c2pa.created",
        "digitalSourceType": "http://c2pa.org/digitalsourcetype/empty",
    }
    assertions = [
        {"label": "c2pa.actions.v2", "data": {"actions": [action]}},
        {"label": "org.gust.recording", "data": assertion},
    ]
    c2pa.Builder({"assertions": assertions}).sign_file(
        sys.argv[2], sys.argv[3], create_signer(assertion["channel"])
    )
