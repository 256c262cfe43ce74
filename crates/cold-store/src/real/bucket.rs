//! An S3-compatible bucket as a store.

use super::{OBJECT_BYTES_MAX, get, in_time, put, unreachable};
use crate::{ColdStore, Failure, Objects};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures::future::BoxFuture;
use http_body_util::{BodyExt, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{
        Client,
        connect::{self, dns::GaiResolver},
    },
    rt::TokioExecutor,
};
use md5::{Digest, Md5};
use object_store::{
    BackoffConfig, ClientOptions, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AwsAuthorizer, AwsCredential},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
        HttpResponse, HttpService,
    },
};
use serde::Deserialize;
use std::{sync::Arc, time::Duration};

/// Google's buckets refuse a second write to one object within a second, and a node that catches up
/// rewrites its horizon faster than that.
const RETRY_PAUSE: Duration = Duration::from_millis(1100);
/// A name's addresses share it. Without it, a first address that drops packets would use up every call's time.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

/// What a bucket's credentials file holds. It is secret, so it cannot be printed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    pub(super) access_key_id: String,
    pub(super) secret_access_key: String,
}

/// It reads nothing from the environment, and calls no address but `endpoint`.
pub fn bucket(
    endpoint: &str,
    region: &str,
    name: &str,
    credentials: Credentials,
) -> Result<ColdStore, Failure> {
    let builder = AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_region(region)
        .with_bucket_name(name)
        // Given none, it would look for credentials elsewhere.
        .with_access_key_id(&credentials.access_key_id)
        .with_secret_access_key(&credentials.secret_access_key)
        .with_skip_signature(true)
        // Our callers try again in their own time.
        .with_retry(RetryConfig {
            max_retries: 1,
            backoff: BackoffConfig {
                init_backoff: RETRY_PAUSE,
                ..BackoffConfig::default()
            },
            ..RetryConfig::default()
        });
    let client = Client::builder(TokioExecutor::new());
    let signer = Arc::new(Signer {
        credentials: AwsCredential {
            key_id: credentials.access_key_id,
            secret_key: credentials.secret_access_key,
            token: None,
        },
        region: region.into(),
    });
    let tcp = tcp(GaiResolver::new());
    let builder = match endpoint.split_once("://") {
        Some(("http", _)) => builder.with_http_connector(Http(client.build(tcp), signer)),
        Some(("https", _)) => builder.with_http_connector(Http(client.build(tls(tcp)?), signer)),
        _ => {
            return Err(unreachable(
                "its endpoint must begin with https:// or http://",
            ));
        }
    };
    Ok(ColdStore::new(Arc::new(Bucket(
        builder.build().map_err(unreachable)?,
    ))))
}

pub(super) fn tcp<Resolver>(resolver: Resolver) -> connect::HttpConnector<Resolver> {
    let mut tcp = connect::HttpConnector::new_with_resolver(resolver);
    tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
    tcp
}

fn tls(mut tcp: connect::HttpConnector) -> Result<HttpsConnector<connect::HttpConnector>, Failure> {
    tcp.enforce_http(false);
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let builder = HttpsConnectorBuilder::new().with_provider_and_native_roots(provider);
    Ok(builder
        .map_err(unreachable)?
        .https_only()
        .enable_http1()
        .wrap_connector(tcp))
}

/// We sign requests ourselves, since the library cannot add `Content-MD5`, and the signature must cover that.
struct Signer {
    credentials: AwsCredential,
    region: String,
}

impl std::fmt::Debug for Signer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("Signer").finish_non_exhaustive()
    }
}

impl Signer {
    async fn sign(&self, request: HttpRequest) -> Result<HttpRequest, HttpError> {
        let (mut head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        // A bucket with Object Lock refuses a write without a checksum, and some stores refuse every newer kind.
        if head.method == "PUT" {
            let checksum = BASE64_STANDARD.encode(Md5::digest(&body)).try_into();
            let checksum =
                checksum.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
            head.headers.insert("content-md5", checksum);
        }
        let mut request = HttpRequest::from_parts(head, body.into());
        AwsAuthorizer::new(&self.credentials, "s3", &self.region)
            .try_authorize(&mut request, None)
            .map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        Ok(request)
    }
}

#[derive(Debug)]
struct Bucket(AmazonS3);

impl Objects for Bucket {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<(), Failure>> {
        in_time(put(&self.0, name, bytes))
    }

    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Bytes, Failure>> {
        in_time(async move {
            get(&self.0, name)
                .await
                .map_err(unreachable)?
                .ok_or(Failure::Lost)
        })
    }
}

/// Takes the place of the library's own client, which follows redirects and the environment's
/// proxies, and would add HTTP/2 and TLS to the one that Commonware builds.
#[derive(Debug, Clone)]
struct Http<Connector>(Client<Connector, HttpRequestBody>, Arc<Signer>);

impl<Connector> HttpConnector for Http<Connector>
where
    Self: HttpService + Clone,
{
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl<Connector> HttpService for Http<Connector>
where
    Connector: connect::Connect + std::fmt::Debug + Clone + Send + Sync + 'static,
{
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.0.request(self.1.sign(request).await?).await;
        // Only the debug form names the cause, such as a certificate that is not trusted.
        let failed =
            |error| HttpError::new_boxed(HttpErrorKind::Request, format!("{error:?}").into());
        let (head, body) = response.map_err(failed)?.into_parts();
        let body = Limited::new(body, OBJECT_BYTES_MAX).collect().await;
        let body = body.map_err(|error| HttpError::new_boxed(HttpErrorKind::Interrupted, error))?;
        let body = body.to_bytes();
        // The library takes any 404 for a missing object, be it a proxy's or that of a missing bucket.
        if head.status == 404 && !String::from_utf8_lossy(&body).contains("NoSuchKey") {
            let reason =
                "the endpoint answers 404, and not for a missing object; check it and the bucket";
            return Err(HttpError::new_boxed(HttpErrorKind::Unknown, reason.into()));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}
