// An OpenID Connect issuer for people, on loopback. Its one client, shredlog, has no secret.
// Its arguments are a PEM file with a key and a certificate, and the console's URL. It prints its own URL once it listens.
// Any password will do, and the login "ada+ops+dpo" is ada@shop.example, of those two groups.
const { generateKeyPairSync } = require("node:crypto");
const { readFileSync } = require("node:fs");

const pem = readFileSync(process.argv[2]);
const server = require("node:https").createServer({ key: pem, cert: pem });
server.listen(0, "127.0.0.1", async () => {
  const { default: Provider } = await import("oidc-provider");
  const url = `https://127.0.0.1:${server.address().port}`;
  const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  const provider = new Provider(url, {
    jwks: { keys: [privateKey.export({ format: "jwk" })] },
    clients: [
      {
        client_id: "shredlog",
        token_endpoint_auth_method: "none",
        grant_types: ["authorization_code", "refresh_token", "urn:ietf:params:oauth:grant-type:device_code"],
        redirect_uris: [process.argv[3]],
      },
    ],
    clientBasedCORS: () => true,
    claims: { email: ["email"], groups: ["groups"] },
    conformIdTokenClaims: false,
    features: { deviceFlow: { enabled: true } },
    // The command's tokens are so short that it renews them for every call.
    ttl: { IdToken: (context) => (context.oidc.params.grant_type === "authorization_code" ? 3600 : 60) },
    findAccount: (_, sub) => {
      const [name, ...groups] = sub.split("+");
      return { accountId: sub, claims: () => ({ sub, email: `${name}@shop.example`, groups }) };
    },
  });
  const answer = provider.callback();
  server.on("request", (request, response) => {
    // Its pages would otherwise fetch a font from the internet.
    response.setHeader("Content-Security-Policy", "style-src 'unsafe-inline'");
    answer(request, response);
  });
  console.log(url);
});
