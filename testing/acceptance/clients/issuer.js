// An OpenID Connect issuer on loopback, with one client: billing, whose secret is "secret".
// It prints its URL once it listens.
const { generateKeyPairSync } = require("node:crypto");
const { createServer } = require("node:http");

const server = createServer().listen(0, "127.0.0.1", async () => {
  const { default: Provider } = await import("oidc-provider");
  const url = `http://127.0.0.1:${server.address().port}`;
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
