// An OpenID Connect issuer on loopback, with one client: billing, whose secret is "secret".
// It prints its URL once it listens. Given a PEM file with a key and a certificate, it speaks HTTPS.
const { generateKeyPairSync } = require("node:crypto");
const { readFileSync } = require("node:fs");

const pem = process.argv[2] && readFileSync(process.argv[2]);
const scheme = pem ? "https" : "http";
const server = require(`node:${scheme}`).createServer({ key: pem, cert: pem });
server.listen(0, "127.0.0.1", async () => {
  const { default: Provider } = await import("oidc-provider");
  const url = `${scheme}://127.0.0.1:${server.address().port}`;
  const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  const provider = new Provider(url, {
    jwks: { keys: [privateKey.export({ format: "jwk" })] },
    clients: [
      {
        client_id: "billing",
        client_secret: "secret",
        grant_types: ["client_credentials"],
        response_types: [],
      },
    ],
    features: {
      clientCredentials: { enabled: true },
      resourceIndicators: {
        defaultResource: () => "urn:kafka",
        getResourceServerInfo: () => ({
          scope: "",
          audience: "kafka",
          accessTokenFormat: "jwt",
        }),
      },
    },
  });
  server.on("request", provider.callback());
  console.log(url);
});
