//! Folders and buckets, by Apache's `object_store`. All of it needs a Tokio runtime.

use crate::{ColdStore, Failure, Objects};
use bytes::Bytes;
use futures::future::BoxFuture;
use http_body_util::{BodyExt, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{Client, connect},
    rt::TokioExecutor,
};
use object_store::{
    ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::AmazonS3Builder,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
        HttpResponse, HttpService,
    },
    local::LocalFileSystem,
};
use serde::Deserialize;
use std::{path::Path, sync::Arc, time::Duration};

/// For one object, which is about a megabyte at most.
const TIMEOUT: Duration = Duration::from_secs(60);
/// A broken store cannot make us hold more.
const OBJECT_BYTES_MAX: usize = 16 << 20;

/// What a bucket's credentials file holds. It is secret, so it cannot be printed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    access_key_id: String,
    secret_access_key: String,
}

/// The folder must exist.
pub fn folder(path: &Path) -> Result<ColdStore, Failure> {
    let files = LocalFileSystem::new_with_prefix(path).map_err(unreachable)?;
    // By default it syncs nothing, and we delete our own copy of what it has taken.
    Ok(ColdStore::new(Arc::new(Real(files.with_fsync(true)))))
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
        .with_access_key_id(credentials.access_key_id)
        .with_secret_access_key(credentials.secret_access_key)
        // Our callers try again in their own time.
        .with_retry(RetryConfig {
            max_retries: 1,
            ..RetryConfig::default()
        });
    let client = Client::builder(TokioExecutor::new());
    let builder = match endpoint.split_once("://") {
        Some(("http", _)) => builder.with_http_connector(Http(client.build_http())),
        Some(("https", _)) => builder.with_http_connector(Http(client.build(tls()?))),
        _ => {
            return Err(unreachable(
                "its endpoint must begin with https:// or http://",
            ));
        }
    };
    Ok(ColdStore::new(Arc::new(Real(
        builder.build().map_err(unreachable)?,
    ))))
}

fn tls() -> Result<HttpsConnector<connect::HttpConnector>, Failure> {
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let builder = HttpsConnectorBuilder::new().with_provider_and_native_roots(provider);
    Ok(builder
        .map_err(unreachable)?
        .https_only()
        .enable_http1()
        .build())
}

fn unreachable(reason: impl ToString) -> Failure {
    Failure::Unreachable(reason.to_string())
}

#[derive(Debug)]
struct Real<Store>(Store);

impl<Store: ObjectStore> Objects for Real<Store> {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<(), Failure>> {
        in_time(async move {
            let outcome = self.0.put(&name.into(), bytes.into()).await;
            outcome.map(drop).map_err(unreachable)
        })
    }

    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Bytes, Failure>> {
        in_time(async move {
            match self.0.get(&name.into()).await {
                Ok(object) if object.meta.size > OBJECT_BYTES_MAX as u64 => Err(Failure::Lost),
                Ok(object) => object.bytes().await.map_err(unreachable),
                Err(object_store::Error::NotFound { .. }) => Err(Failure::Lost),
                Err(error) => Err(unreachable(error)),
            }
        })
    }
}

fn in_time<'a, T>(
    call: impl Future<Output = Result<T, Failure>> + Send + 'a,
) -> BoxFuture<'a, Result<T, Failure>> {
    Box::pin(async {
        tokio::time::timeout(TIMEOUT, call)
            .await
            .map_err(unreachable)?
    })
}

/// Takes the place of the library's own client, which follows redirects and the environment's
/// proxies, and would add HTTP/2 and TLS to the one that Commonware builds.
#[derive(Debug, Clone)]
struct Http<Connector>(Client<Connector, HttpRequestBody>);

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
        let response = self.0.request(request).await;
        // Only the debug form names the cause, such as a certificate that is not trusted.
        let failed =
            |error| HttpError::new_boxed(HttpErrorKind::Request, format!("{error:?}").into());
        let (head, body) = response.map_err(failed)?.into_parts();
        let body = Limited::new(body, OBJECT_BYTES_MAX).collect().await;
        let body = body.map_err(|error| HttpError::new_boxed(HttpErrorKind::Interrupted, error))?;
        Ok(HttpResponse::from_parts(head, body.to_bytes().into()))
    }
}
